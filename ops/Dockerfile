# Build it in the unpacked archive: docker build -f ops/Dockerfile -t sluice .
FROM eclipse-temurin:25-jdk

# The chart's first container asks Kubernetes for its machine's zone with these.
RUN apt-get update && apt-get install -y --no-install-recommends curl jq && rm -rf /var/lib/apt/lists/* \
  && useradd --uid 10001 --user-group --no-create-home --home-dir /var/lib/sluice sluice \
  && install -d -o sluice -g sluice -m 0700 /var/lib/sluice

COPY bin /opt/sluice/bin
COPY lib /opt/sluice/lib
COPY LICENSE /opt/sluice/

ENV PATH=/opt/sluice/bin:$PATH
# A number, so that Kubernetes can tell that it is not root.
USER 10001:10001
EXPOSE 9200 9300
ENTRYPOINT ["/opt/sluice/bin/sluice"]
CMD ["--help"]
