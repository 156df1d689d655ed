# From the repository's root: docker build --file deploy/docker/Dockerfile --tag zoweave .
FROM rust:1.95-bookworm AS build
WORKDIR /source
COPY . .
RUN cargo build --release --locked --package zoweave && strip target/release/zoweave

FROM debian:bookworm-slim
# HTTPS webhooks, proxies and A2A agents need the root certificates.
RUN apt-get update \
    && apt-get install --yes --no-install-recommends ca-certificates \
    && rm -rf /var/lib/apt/lists/*
RUN useradd --uid 10001 --home-dir /var/lib/zoweave --shell /usr/sbin/nologin zoweave \
    && install --directory --mode 0700 --owner zoweave --group zoweave /var/lib/zoweave
COPY --from=build /source/target/release/zoweave /usr/local/bin/zoweave
USER 10001
WORKDIR /var/lib/zoweave
VOLUME /var/lib/zoweave
# A node's API, a hub's links, and a hub's admin API.
EXPOSE 7400 7410 7411
ENTRYPOINT ["zoweave"]
CMD ["--help"]
