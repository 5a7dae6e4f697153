# From the top of the tree: docker build --file deploy/Dockerfile --tag kvtarn .
#
# The image is the wheel, unpacked in /opt/kvtarn. So it has the servers and etcd, and an engine's pod can copy the
# Python client out of it. Debian 12 is what makes that client fit Ubuntu 22.04.
FROM docker.io/library/debian:12 AS build
WORKDIR /src
COPY . .
RUN ./dev wheel && .venv/bin/pip install --quiet --no-index --no-compile --target /opt/kvtarn dist/*.whl && rm -r /opt/kvtarn/bin

FROM docker.io/library/debian:12-slim
# The Helm chart talks to Kubernetes with curl and jq, and etcdctl is for replacing a member.
RUN apt-get update && apt-get install --yes --no-install-recommends curl etcd-client jq && rm -rf /var/lib/apt/lists/*
COPY --from=build /opt/kvtarn /opt/kvtarn
ENV PATH=/opt/kvtarn/kvtarn/bin:/usr/sbin:/usr/bin:/sbin:/bin
USER 65534:65534
ENTRYPOINT ["kvtarn"]
