# Build it in the root of the repository: docker build --file deploy/Dockerfile --tag tiermem:0.1.0 .
FROM rust:1.95-bookworm AS build
WORKDIR /source
COPY Cargo.toml Cargo.lock README.md ./
COPY crates crates
# Cargo needs every member of the workspace.
COPY python python
COPY typescript/native typescript/native
COPY xtask xtask
RUN rustup component add llvm-tools \
    && cargo run --locked --package xtask -- release \
    && strip --strip-debug target/pgo/tiermem

FROM debian:bookworm-slim
# The roots of public CAs, for S3.
COPY --from=build /etc/ssl/certs/ca-certificates.crt /etc/ssl/certs/
COPY --from=build /source/target/pgo/tiermem /usr/local/bin/
RUN install --directory --owner=10001 --group=10001 --mode=0700 /var/lib/tiermem
USER 10001:10001
WORKDIR /var/lib/tiermem
EXPOSE 7400 7401 7402
ENTRYPOINT ["tiermem"]
CMD ["--help"]
