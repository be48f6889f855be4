.PHONY: build test lint generate

build:
	CGO_ENABLED=0 go build -o bin/galemeet ./cmd/galemeet

test:
	go test -race ./...

lint:
	go tool -modfile=tools/lint/go.mod golangci-lint run --allow-parallel-runners $(or $(PACKAGES),./...)

generate:
	go tool -modfile=tools/generate/go.mod buf generate
