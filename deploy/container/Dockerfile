# In the unpacked release archive:
#   docker build -t braid:0.3.0 -f deploy/container/Dockerfile .
# Netty's native code needs glibc, and `braid` needs bash, so do not use an Alpine base.
FROM docker.io/library/eclipse-temurin:25-jre-noble

RUN useradd --uid 7400 --user-group --no-create-home --home-dir /var/lib/braid braid \
    && install -d -o 7400 -g 7400 -m 700 /var/lib/braid
COPY lib/*.jar /opt/braid/lib/
COPY braid LICENSE node.options node-linux.options /opt/braid/

# The data is in a folder of the volume, whose root may belong to another user.
ENV PATH=/opt/braid:$PATH
ENV BRAID_LISTEN=0.0.0.0:7400
ENV BRAID_DATA=/var/lib/braid/data

USER 7400:7400
WORKDIR /var/lib/braid
VOLUME /var/lib/braid
EXPOSE 7400 8400
ENTRYPOINT ["/opt/braid/braid"]
CMD ["server"]
