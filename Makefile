# Each target first installs the Debian packages that it needs and that are missing.
JOBS ?= $(shell nproc)
SEED_COUNT ?= $(shell echo $$((100 * $(JOBS))))
export JOBS

PYTEST := /usr/bin/python3 -m pytest --numprocesses=auto
SANITIZER_OPTIONS := -DCMAKE_BUILD_TYPE=None -DCMAKE_CXX_FLAGS="-O1 -gline-tables-only"

.PHONY: all quick configure demo test build-tests unit-test simulation-test system-test kernel-test
.PHONY: package-test mutation-test model-check fuzz address-sanitizer-test thread-sanitizer-test lint clean
.NOTPARALLEL:

all: configure
	ninja -C build -j$(JOBS) hivefs

quick: configure
	cmake -G Ninja -S . -B build-quick -DCMAKE_BUILD_TYPE=None -DCMAKE_CXX_FLAGS=-DNDEBUG -DCMAKE_UNITY_BUILD=OFF
	ninja -C build-quick -j$(JOBS) hivefs

# CMake always runs, because the unity batches depend on the content of the sources.
configure:
	@scripts/install-packages scripts/packages.txt
	@cmake -G Ninja -S . -B build >/dev/null

demo: all
	@scripts/demo

test: unit-test simulation-test system-test

build-tests: configure
	@scripts/install-packages scripts/test-packages.txt
	ninja -C build -j$(JOBS)

unit-test: build-tests
	scripts/run-unit-tests build/unit_tests

simulation-test: build-tests
	build/simulator --count=$(SEED_COUNT) --jobs=$(JOBS) --counters
	build/simulator --count=40 --jobs=$(JOBS) --check-determinism
	build/simulator --kind=kernel-visible --count=400 --jobs=$(JOBS)
	build/simulator --kind=kernel-direct --seed=1001 --count=200 --jobs=$(JOBS)

system-test: build-tests
	$(PYTEST)

# An emulated machine uses at most 8 processors, so two share the tests if there are 24.
kernel-test: MACHINE_COUNT = $(shell echo $$((1 + ($(JOBS) >= 24))))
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

model-check: configure
	@scripts/install-packages scripts/test-packages.txt
	models/check

fuzz: build-tests
	scripts/fuzz

address-sanitizer-test: configure
	@scripts/install-packages scripts/test-packages.txt
	cmake -G Ninja -S . -B build-address -DHIVEFS_SANITIZE=address,undefined $(SANITIZER_OPTIONS)
	ninja -C build-address -j$(JOBS) hivefs simulator unit_tests
	scripts/run-unit-tests build-address/unit_tests
	build-address/simulator --count=$$(($(SEED_COUNT) / 10)) --jobs=$(JOBS)
	HIVEFS_PROGRAM=build-address/hivefs $(PYTEST) -m sanitized

thread-sanitizer-test: export TSAN_OPTIONS = suppressions=$(CURDIR)/tests/thread-sanitizer-suppressions.txt
thread-sanitizer-test: configure
	@scripts/install-packages scripts/test-packages.txt
	cmake -G Ninja -S . -B build-thread -DHIVEFS_SANITIZE=thread $(SANITIZER_OPTIONS)
	ninja -C build-thread -j$(JOBS) hivefs io_tests
	scripts/run-unit-tests build-thread/io_tests
	HIVEFS_PROGRAM=build-thread/hivefs $(PYTEST) -m sanitized

lint: build-tests
	@scripts/install-packages scripts/lint-packages.txt
	scripts/lint

clean:
	rm -rf build build-*
