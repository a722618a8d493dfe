package no.flette.platform.os;

/** The operating systems that need different native calls. */
public enum OperatingSystem {
  LINUX,
  MACOS,
  WINDOWS,
  OTHER;

  public static final OperatingSystem CURRENT = parseName(System.getProperty("os.name"));

  private static OperatingSystem parseName(String name) {
    if (name.startsWith("Windows")) {
      return WINDOWS;
    }
    if (name.startsWith("Mac")) {
      return MACOS;
    }
    return name.equals("Linux") ? LINUX : OTHER;
  }
}
