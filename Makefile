# Each target first installs the Debian packages that it needs and that are missing.
JOBS ?= $(shell nproc)
SEED_COUNT ?= $(shell echo $$((100 * $(JOBS))))
# A stage of `make test` has fewer JOBS than the whole run, but must run all of its seeds.
export JOBS SEED_COUNT
STAGES ?= unit-test simulation-test system-test
FILTER ?= *

PYTEST := /usr/bin/python3 -m pytest --numprocesses=auto --dist=loadgroup
SANITIZER_OPTIONS := -DCMAKE_BUILD_TYPE=None -DCMAKE_CXX_FLAGS="-O1 -gline-tables-only"
# A history audit of a sanitized program keeps more than four cores busy, and can take five minutes.
SANITIZED_TESTS := -m sanitized --cores-per-worker=6 --timeout=600
require_variable = $(if $($(1)),,$(error $(1) is not set. Example: make $@ $(1)=$(2)))

.PHONY: all configure demo clean packages test-packages lint-packages
.PHONY: configure-quick quick check check-seed check-system
.PHONY: build-tests build-fuzzers build-address-sanitizer build-thread-sanitizer previous-release
.PHONY: test unit-test simulation-test system-test emulator kernel-test package-test
.PHONY: mutation-test model-check fuzz lint lint-sources clang-tidy
.PHONY: address-sanitizer-test address-sanitizer-unit-test address-sanitizer-simulation-test
.PHONY: address-sanitizer-system-test thread-sanitizer-test
.NOTPARALLEL:

all: configure
	ninja -C build -j$(JOBS) hivefs

# CMake always runs, because the unity batches depend on the content of the sources.
configure: packages
	@cmake -G Ninja -S . -B build >/dev/null

demo: all
	@scripts/demo

clean:
	rm -rf build build-*

packages:
	@scripts/install-packages scripts/packages.txt

test-packages:
	@scripts/install-packages scripts/packages.txt scripts/test-packages.txt

lint-packages:
	@scripts/install-packages scripts/packages.txt scripts/lint-packages.txt

# Testing one change. These targets compile file by file, without optimization.

configure-quick: packages
	@cmake -G Ninja -S . -B build-quick -DCMAKE_BUILD_TYPE=None -DCMAKE_CXX_FLAGS=-DNDEBUG \
		-DCMAKE_UNITY_BUILD=OFF >/dev/null

quick: configure-quick
	ninja -C build-quick -j$(JOBS) hivefs

check: configure-quick
	$(call require_variable,DIRECTORY,raft)
	ninja -C build-quick -j$(JOBS) $(DIRECTORY)_tests
	scripts/run-unit-tests build-quick/$(DIRECTORY)_tests --gtest_filter='$(FILTER)'

check-seed: configure-quick
	$(call require_variable,SEED,42)
	ninja -C build-quick -j$(JOBS) simulator
	build-quick/simulator --seed=$(SEED) $(KIND:%=--kind=%)

check-system: test-packages configure-quick
	$(call require_variable,TEST,tests/system/test_locks.py)
	ninja -C build-quick -j$(JOBS) hivefs
	HIVEFS_PROGRAM=build-quick/hivefs /usr/bin/python3 -m pytest '$(TEST)'

# The full checks. scripts/stages.toml says which of these targets `make test` runs concurrently.

test: test-packages $(if $(filter all lint-sources clang-tidy,$(STAGES)),lint-packages)
	scripts/run-stages $(STAGES)

build-tests: test-packages configure
	ninja -C build -j$(JOBS)

previous-release: test-packages
	scripts/build-previous-release

unit-test: build-tests
	scripts/run-unit-tests build/unit_tests

simulation-test: build-tests
	build/simulator --count=$(SEED_COUNT) --jobs=$(JOBS) --counters
	build/simulator --count=40 --jobs=$(JOBS) --check-determinism
	build/simulator --kind=kernel --count=600 --jobs=$(JOBS)
	build/simulator --erasure-coded --count=$$(($(SEED_COUNT) / 10)) --jobs=$(JOBS)

# Most of these tests wait more than they compute (journal/decisions/1000-concurrent-checks.md).
system-test: build-tests previous-release
	$(PYTEST) --cores-per-worker=2

# Downloads the kernel and QEMU, and checks that the machine boots.
emulator: test-packages
	JOBS=2 scripts/emulation/run uname -sr

# An emulated machine has up to 8 processors and keeps about 3 of them busy, so it gets 5 cores.
kernel-test: MACHINE_COUNT = $(shell echo $$(($(JOBS) < 10 ? 1 : $(JOBS) < 20 ? 2 : 4)))
kernel-test: build-tests
	seq 0 $$(($(MACHINE_COUNT) - 1)) | xargs -P0 -I% \
		scripts/emulation/run $(PYTEST) -m kernel --shard=%/$(MACHINE_COUNT)

# QEMU's default processor has neither AES-NI nor AVX.
package-test: build-tests
	rm -f build/hivefs_*.deb
	cpack --config build/CPackConfig.cmake -B build
	QEMU_CPU=qemu64 JOBS=2 scripts/emulation/run --systemd /usr/bin/python3 -m pytest tests/package

mutation-test: build-tests
	scripts/check-mutations

model-check: test-packages
	models/check

build-fuzzers: build-tests
	ninja -C build -j$(JOBS) fuzzers

fuzz: build-fuzzers
	scripts/fuzz

build-address-sanitizer: test-packages
	cmake -G Ninja -S . -B build-address -DHIVEFS_SANITIZE=address,undefined $(SANITIZER_OPTIONS)
	ninja -C build-address -j$(JOBS) hivefs simulator unit_tests

address-sanitizer-test: address-sanitizer-unit-test address-sanitizer-simulation-test \
	address-sanitizer-system-test

address-sanitizer-unit-test: build-address-sanitizer
	scripts/run-unit-tests build-address/unit_tests

address-sanitizer-simulation-test: build-address-sanitizer
	build-address/simulator --count=$$(($(SEED_COUNT) / 10)) --jobs=$(JOBS)

address-sanitizer-system-test: build-address-sanitizer
	HIVEFS_PROGRAM=build-address/hivefs $(PYTEST) $(SANITIZED_TESTS)

build-thread-sanitizer: test-packages
	cmake -G Ninja -S . -B build-thread -DHIVEFS_SANITIZE=thread $(SANITIZER_OPTIONS)
	ninja -C build-thread -j$(JOBS) hivefs io_tests

thread-sanitizer-test: export TSAN_OPTIONS = suppressions=$(CURDIR)/tests/thread-sanitizer-suppressions.txt
thread-sanitizer-test: build-thread-sanitizer
	scripts/run-unit-tests build-thread/io_tests
	HIVEFS_PROGRAM=build-thread/hivefs $(PYTEST) $(SANITIZED_TESTS)

lint: lint-packages
	scripts/lint

lint-sources: lint-packages
	scripts/lint format shell python layers mutations

clang-tidy: lint-packages
	scripts/run-clang-tidy
