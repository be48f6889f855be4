FROM golang:1.26 AS build
WORKDIR /source
COPY go.mod go.sum ./
RUN go mod download
COPY . .
RUN CGO_ENABLED=0 go build -trimpath -o /galemeet ./cmd/galemeet

# Run with the host's network, and mount the cluster file and secrets at /etc/galemeet.
# A global controller runs overflow.sh, which needs a shell and ssh. ssh needs a named user.
FROM debian:12-slim
RUN apt-get update && apt-get install --yes --no-install-recommends ca-certificates openssh-client \
  && rm -rf /var/lib/apt/lists/* \
  && groupadd --gid 65532 nonroot && useradd --uid 65532 --gid 65532 --create-home nonroot
USER 65532:65532
WORKDIR /home/nonroot
COPY --from=build /galemeet /usr/local/bin/galemeet
ENV GALEMEET_CONFIG=/etc/galemeet/galemeet.yaml
ENTRYPOINT ["/usr/local/bin/galemeet"]
