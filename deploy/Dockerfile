# Build from the repository's root: docker build -f deploy/Dockerfile -t serinth .
FROM --platform=$BUILDPLATFORM golang:1.26 AS build
WORKDIR /source
COPY go.mod go.sum ./
RUN go mod download
COPY . .
ARG TARGETARCH
ARG VERSION
RUN CGO_ENABLED=0 GOARCH=$TARGETARCH go build -trimpath -ldflags "-s -w -X main.releaseVersion=$VERSION" -o /image/usr/bin/serinth ./cmd/serinth \
 && install -d -m 1777 /image/tmp \
 && install -d -m 0700 -o 65532 -g 65532 /image/var/lib/serinth

FROM scratch
COPY --from=build /image /
USER 65532:65532
WORKDIR /var/lib/serinth
ENTRYPOINT ["/usr/bin/serinth"]
