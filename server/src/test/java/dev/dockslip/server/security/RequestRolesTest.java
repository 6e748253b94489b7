package dev.dockslip.server.security;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.protocol.message.Request;
import dev.dockslip.server.http.Role;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A request type that is added to the protocol fails this test until it is given a role. */
class RequestRolesTest {
  @Test
  void everyRequestTypeHasRole() {
    assertThat(ClientAuthorizer.REQUIRED_ROLES.keySet())
        .map(Class::getName)
        .containsExactlyInAnyOrderElementsOf(
            listRecordTypes(Request.class).map(Class::getName).distinct().toList());
  }

  @Test
  void onlyDiscoveryNeedsNoRole() {
    assertThat(ClientAuthorizer.REQUIRED_ROLES.entrySet())
        .filteredOn(entry -> entry.getValue() == Role.PUBLIC)
        .map(entry -> entry.getKey().getSimpleName())
        .containsExactlyInAnyOrder("Ping", "GetMetadata", "GetWriteSchedule");
  }

  private static Stream<Class<?>> listRecordTypes(Class<?> type) {
    return type.isSealed()
        ? Stream.of(type.getPermittedSubclasses()).flatMap(RequestRolesTest::listRecordTypes)
        : Stream.of(type);
  }
}
