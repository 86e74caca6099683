# shellcheck shell=bash
# Compiles this module's tests, for the scripts beside it.
dependency_plugin=org.apache.maven.plugins:maven-dependency-plugin:3.11.0

maven() {
  mvn --batch-mode --no-transfer-progress --quiet --file ../.. "$@" >&2
}

maven package -Dquick --projects testing/kafka-tests --also-make "$dependency_plugin:build-classpath" -Dmdep.outputFile=target/test.classpath
jdk=$(../../braid java -XshowSettings:properties -version 2>&1 | sed -n 's/^ *java.home = //p')

run_java() {
  "$jdk/bin/java" --enable-native-access=ALL-UNNAMED -Dbraid.log.org.apache.kafka=off \
    -cp "target/test-classes:$(<target/test.classpath)" "$@"
}
