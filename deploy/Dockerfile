# Build from the repository root: docker build -f deploy/Dockerfile -t asterism .
FROM rust:1.95-bookworm AS build
WORKDIR /source
COPY . .
RUN cargo build --release --locked --package asterism

FROM gcr.io/distroless/cc-debian12:nonroot
COPY --from=build /source/target/release/asterism /usr/local/bin/asterism
# Mount one process's directory here, such as node-1.
VOLUME /var/lib/asterism
ENTRYPOINT ["/usr/local/bin/asterism"]
CMD ["serve", "--config", "/var/lib/asterism/config.toml"]
