# From the top of the tree: docker build --file deploy/Dockerfile --tag kvtarn:0.1.0 .
FROM debian:12 AS build
WORKDIR /src
COPY . .
RUN ./dev package

FROM debian:12-slim
COPY --from=build /src/build/release/kvtarn_*.deb /tmp/
RUN apt-get update \
    && apt-get install --yes --no-install-recommends /tmp/kvtarn_*.deb \
    && rm -rf /tmp/kvtarn_*.deb /var/lib/apt/lists/*
USER 65534:65534
ENTRYPOINT ["kvtarn"]
