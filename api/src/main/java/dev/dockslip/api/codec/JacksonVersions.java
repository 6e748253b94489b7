package dev.dockslip.api.codec;

import tools.jackson.core.Version;

/** Detects that a framework's dependency management has lowered the version of Jackson. */
final class JacksonVersions {
  static final int MIN_MINOR_VERSION = 3;

  /** The newest annotation that Jackson needs. Their jar has no class with its version. */
  private static final String NEWEST_ANNOTATION = "com.fasterxml.jackson.annotation.JsonApplyView";

  private static final String REMEDY = "; see 'Spring Boot' in Dockslip's docs/clients.md";

  private JacksonVersions() {}

  /** Throws {@link IllegalStateException} now, instead of a linkage error at some later value. */
  static void checkClassPath() {
    checkVersion(tools.jackson.core.json.PackageVersion.VERSION);
    checkVersion(tools.jackson.databind.cfg.PackageVersion.VERSION);
    try {
      Class.forName(NEWEST_ANNOTATION, false, JacksonVersions.class.getClassLoader());
    } catch (ClassNotFoundException exception) {
      throw new IllegalStateException(
          "the class path has a jackson-annotations that is too old for Jackson 3.%d%s"
              .formatted(MIN_MINOR_VERSION, REMEDY),
          exception);
    }
  }

  static void checkVersion(Version version) {
    if (version.getMinorVersion() < MIN_MINOR_VERSION) {
      throw new IllegalStateException(
          "the class path has %s %s; expected 3.%d or later%s"
              .formatted(version.getArtifactId(), version, MIN_MINOR_VERSION, REMEDY));
    }
  }
}
