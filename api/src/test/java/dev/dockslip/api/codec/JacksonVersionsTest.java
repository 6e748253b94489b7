package dev.dockslip.api.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import org.junit.jupiter.api.Test;
import tools.jackson.core.Version;
import tools.jackson.databind.cfg.PackageVersion;

class JacksonVersionsTest {
  @Test
  void minimumIsTheVersionThatTheTestsUse() {
    assertThat(JacksonVersions.MIN_MINOR_VERSION)
        .isEqualTo(PackageVersion.VERSION.getMinorVersion());
  }

  @Test
  void olderVersionIsNamed() {
    Version version = new Version(3, 1, 9, null, "tools.jackson.core", "jackson-core");

    assertThatIllegalStateException()
        .isThrownBy(() -> JacksonVersions.checkVersion(version))
        .withMessageContaining("jackson-core 3.1.9; expected 3.");
  }
}
