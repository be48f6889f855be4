FROM golang:1.26 AS build
WORKDIR /source
COPY go.mod go.sum ./
RUN go mod download
COPY . .
RUN CGO_ENABLED=0 go build -trimpath -o /galemeet ./cmd/galemeet

# Run with the host's network, and mount the cluster file and secrets at /etc/galemeet.
FROM gcr.io/distroless/static-debian12:nonroot
COPY --from=build /galemeet /usr/local/bin/galemeet
ENV GALEMEET_CONFIG=/etc/galemeet/galemeet.yaml
ENTRYPOINT ["/usr/local/bin/galemeet"]
