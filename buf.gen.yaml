version: v2
plugins:
  - local: [go, tool, -modfile=tools/generate/go.mod, protoc-gen-go]
    out: .
    opt: module=github.com/galewood-learning/galemeet
  - local: [go, tool, -modfile=tools/generate/go.mod, protoc-gen-go-grpc]
    out: .
    opt: module=github.com/galewood-learning/galemeet
