PACKAGES ?= ./...
MODULE := github.com/vulcan-fs/vulcan
GOLANGCI_LINT_VERSION := v2.15.0
TOOLS := $(shell go env GOPATH)/bin/vulcan-tools
GOLANGCI_LINT := $(TOOLS)/golangci-lint-$(GOLANGCI_LINT_VERSION)/golangci-lint
PYTHON_SOURCES := $(shell grep -rl '^\#!.*python' scripts) $(shell find test -name '*.py')
SHELL_SCRIPTS := .ci/run packaging/build-packages packaging/mount.vulcan $(filter-out $(PYTHON_SOURCES),$(shell find scripts -type f))

.PHONY: build build-s3 test-s3 lint-s3 install test test-dependencies test-unit test-simulation test-cluster test-kernels test-kernels-all lint deb rpm proto

# Without cgo the binary is static, so it runs whatever C library a system has.
build:
	CGO_ENABLED=0 go build -o bin/vulcan ./cmd/vulcan

# The S3 gateway is a module of its own.
build-s3:
	CGO_ENABLED=0 go build -C s3 -o ../bin/vulcan-s3 ./cmd/vulcan-s3

install:
	CGO_ENABLED=0 go install ./cmd/vulcan
	CGO_ENABLED=0 go install -C s3 ./cmd/vulcan-s3

# Needs root, which the tests use to mount, switch users and create network namespaces.
test: test-dependencies
	$(MAKE) test-unit test-simulation test-cluster test-s3 test-kernels

test-dependencies:
	scripts/install-test-dependencies

# At most one test runs per core: the default is the square of that, which starves calls until they time out.
# The fault tests of blockclient have limits in wall time, so they do not share the CPUs with the other packages.
test-unit:
	go test -race -count 1 -timeout 30m -parallel 4 -p $$((($$(nproc) + 3) / 4)) \
		$$(go list ./... | grep -vE '^$(MODULE)/(test/|internal/testing/simulation|internal/cluster/blockclient$$)')
	go test -race -count 1 -timeout 30m ./internal/cluster/blockclient

# A simulation runs one task at a time, so its tasks cannot race, and the race detector only makes it slower.
test-simulation:
	go test -count 1 -timeout 30m ./internal/testing/simulation/...

test-cluster:
	scripts/run-cluster-tests

test-s3:
	go test -C s3 -race -count 1 -timeout 30m ./internal/...
	go test -C s3 -count 1 -timeout 30m ./test

# Emulation takes about a minute per test, so this runs those whose results depend most on the kernel.
test-kernels:
	TEST_LIST=test/kernel-tests.txt $(MAKE) test-kernels-all

test-kernels-all:
	GUEST_KERNEL="6.1 6.12" scripts/run-cluster-tests ./test/contract ./test/posix

lint-s3: $(GOLANGCI_LINT)
	go vet -C s3 ./...
	cd s3 && $(GOLANGCI_LINT) run --allow-parallel-runners ./...

lint: $(GOLANGCI_LINT) $(if $(filter ./...,$(PACKAGES)),lint-s3)
	go vet $(PACKAGES)
	$(GOLANGCI_LINT) run --allow-parallel-runners $(PACKAGES)
	shellcheck $(SHELL_SCRIPTS)
	flake8 --max-line-length 120 --extend-ignore E203 $(PYTHON_SOURCES)
	mypy --strict --ignore-missing-imports --scripts-are-modules --cache-dir /dev/null $(PYTHON_SOURCES)

$(GOLANGCI_LINT):
	GOBIN=$(@D) go install github.com/golangci/golangci-lint/v2/cmd/golangci-lint@$(GOLANGCI_LINT_VERSION)

deb rpm: build build-s3
	packaging/build-packages bin/vulcan dist $@
	packaging/build-packages bin/vulcan-s3 dist $@

# Needs protoc (Debian: protobuf-compiler). Imports are relative to internal/rpc/proto.
proto:
	protoc -I internal/rpc/proto \
		--plugin=protoc-gen-go="$$(go tool -n protoc-gen-go)" --go_out=module=$(MODULE):. \
		--plugin=protoc-gen-go-vtproto="$$(go tool -n protoc-gen-go-vtproto)" \
		--go-vtproto_out=module=$(MODULE),features=marshal+unmarshal+size+clone+equal:. \
		internal/rpc/proto/*/*.proto
