PACKAGES ?= ./...
MODULE := github.com/vulcan-fs/vulcan
GOLANGCI_LINT_VERSION := v2.15.0
TOOLS := $(shell go env GOPATH)/bin/vulcan-tools
GOLANGCI_LINT := $(TOOLS)/golangci-lint-$(GOLANGCI_LINT_VERSION)/golangci-lint

.PHONY: build lint proto

build:
	CGO_ENABLED=0 go build -o bin/vulcan ./cmd/vulcan

lint: $(GOLANGCI_LINT)
	go vet $(PACKAGES)
	$(GOLANGCI_LINT) run --allow-parallel-runners $(PACKAGES)

$(GOLANGCI_LINT):
	GOBIN=$(@D) go install github.com/golangci/golangci-lint/v2/cmd/golangci-lint@$(GOLANGCI_LINT_VERSION)

# Needs protoc (Debian: protobuf-compiler). Imports are relative to internal/proto.
proto:
	protoc -I internal/proto \
		--plugin=protoc-gen-go="$$(go tool -n protoc-gen-go)" --go_out=module=$(MODULE):. \
		--plugin=protoc-gen-go-vtproto="$$(go tool -n protoc-gen-go-vtproto)" \
		--go-vtproto_out=module=$(MODULE),features=marshal+unmarshal+size+clone+equal:. \
		internal/proto/*/*.proto
