# Each target first installs the Debian packages that it needs and that are missing.
JOBS ?= $(shell nproc)
export JOBS

.PHONY: all configure demo test build-tests unit-test system-test lint clean
.NOTPARALLEL:

all: configure
	ninja -C build -j$(JOBS) hivefs

configure:
	@scripts/install-packages scripts/packages.txt
	@test -f build/build.ninja || cmake -G Ninja -S . -B build

demo: all
	@scripts/demo

test: unit-test system-test

build-tests: configure
	@scripts/install-packages scripts/test-packages.txt
	ninja -C build -j$(JOBS)

unit-test: build-tests
	scripts/run-unit-tests build/unit_tests

system-test: build-tests
	/usr/bin/python3 -m pytest --numprocesses=auto

lint: configure
	@scripts/install-packages scripts/lint-packages.txt scripts/test-packages.txt
	@ninja -C build build.ninja
	scripts/lint

clean:
	rm -rf build build-*
