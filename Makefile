.PHONY: build test test-go test-simulator test-alerts test-browser test-network test-tools lint lint-web typecheck generate

PACKAGES ?= ./...
BINARY := $(CURDIR)/bin/galemeet
# A node that a test starts exits at a panic instead of containing it.
export GALEMEET_FATAL_PANICS := 1

build:
	CGO_ENABLED=0 go build -o $(BINARY) ./cmd/galemeet

test: test-alerts test-go test-simulator test-browser

test-go: build test-tools
	GALEMEET_TEST_BINARY=$(BINARY) go test -race -count=1 -timeout 20m $(PACKAGES)
	go test -count=1 -run '^TestLargestTransactionCommitsBesideFullGroup$$' ./internal/store
	cd peerbench && go test -race ./...

# The long simulations, which a build with the race detector excludes.
test-simulator:
	go test -count=1 -timeout 20m ./internal/loadtest/simulator ./internal/failover

test-alerts: test-tools
	PATH="$$PATH:$(CURDIR)/bin" promtool check config deploy/prometheus/prometheus.yml
	PATH="$$PATH:$(CURDIR)/bin" promtool test rules deploy/prometheus/alerts_test.yml

test-browser: build test-tools web/node_modules
	cd web && npm test

# Browsers behind a firewall, NAT, IPv6 and a rate limit. It needs Linux with user namespaces.
test-network: build web/node_modules
	tools/install-test-tools network
	cd web && PATH="$$PATH:/usr/sbin" npm run test:network

test-tools:
	tools/install-test-tools

web/node_modules: web/package-lock.json | test-tools
	cd web && npm ci --no-audit --no-fund && touch node_modules

lint:
	go tool -modfile=tools/lint/go.mod golangci-lint run --allow-parallel-runners $(PACKAGES)
	cd peerbench && go tool -modfile=../tools/lint/go.mod golangci-lint run --allow-parallel-runners ./...

lint-web: web/node_modules
	cd web && npm run lint

typecheck: web/node_modules
	go vet ./...
	cd peerbench && go vet ./...
	GOOS=darwin go build ./...
	GOOS=windows go build ./...
	cd web && npm run typecheck

generate:
	go tool -modfile=tools/generate/go.mod buf generate
	go run ./api/signaling/internal/jsgen
