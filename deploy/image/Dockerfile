# The image of the Helm chart. From the root of the repository:
#
#   docker buildx build -f deploy/image/Dockerfile --platform linux/amd64,linux/arm64 -t REGISTRY/sublet:0.6.0 --push .
FROM --platform=$BUILDPLATFORM docker.io/library/golang:1.26 AS build
ARG TARGETARCH
WORKDIR /src
COPY go.mod go.sum ./
RUN go mod download
COPY . .
RUN CGO_ENABLED=0 GOARCH=$TARGETARCH go build -trimpath -ldflags=-s -o /out/ ./cmd/sublet ./cmd/sublet-server ./cmd/sublet-kube ./cmd/sublet-agent ./cmd/sublet-keeper ./cmd/sublet-nri

FROM scratch
COPY --from=build /out/ /usr/local/bin/
# For a store on S3, and for the zones of a policy's calendar.
COPY --from=build /etc/ssl/certs/ca-certificates.crt /etc/ssl/certs/
COPY --from=build /usr/share/zoneinfo/ /usr/share/zoneinfo/
USER 65532:65532
ENTRYPOINT ["sublet"]
