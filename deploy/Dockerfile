# From the repository's root: docker build -f deploy/Dockerfile --build-arg TIDELOG_COMMIT=$(git rev-parse --short=8 HEAD) -t tidelog .

FROM rust:1.95-bookworm AS build
WORKDIR /source
COPY Cargo.toml Cargo.lock ./
COPY proto proto
COPY crates crates
ARG TIDELOG_COMMIT
RUN cargo build --release --locked --package tidelog && strip target/release/tidelog

FROM debian:bookworm-slim
# The certificates are for an S3 archive.
RUN apt-get update \
    && apt-get install --yes --no-install-recommends ca-certificates \
    && rm -rf /var/lib/apt/lists/* \
    && useradd --uid 7400 --create-home --shell /usr/sbin/nologin tidelog \
    && install --directory --owner tidelog --mode 0700 /var/lib/tidelog
COPY --from=build /source/target/release/tidelog /usr/local/bin/
USER 7400:7400
EXPOSE 7400 7500
ENTRYPOINT ["tidelog"]
CMD ["node", "--config", "/etc/tidelog/node.toml", "--json"]
