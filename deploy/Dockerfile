# Dockslip without an application. Build it in the unpacked distribution archive:
#   docker build --file deploy/Dockerfile --tag dockslip .
FROM eclipse-temurin:25-jdk
COPY bin /opt/dockslip/bin
COPY conf /opt/dockslip/conf
COPY lib /opt/dockslip/lib
USER 1000:1000
EXPOSE 7400 7401 7402
ENTRYPOINT ["/opt/dockslip/bin/dockslip"]
CMD ["server", "--config", "/etc/dockslip/node.properties"]
