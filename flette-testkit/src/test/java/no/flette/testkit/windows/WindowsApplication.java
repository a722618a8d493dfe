package no.flette.testkit.windows;

import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** A Windows program that keeps a document open and denies writes to it, as CAD programs do. */
public final class WindowsApplication {
  static final String READY = "open";

  private WindowsApplication() {}

  /** Opens the first argument until the input ends, and saves the second argument in it, if any. */
  public static void main(String[] arguments) throws Exception {
    Set<OpenOption> options = new HashSet<>(List.of(StandardOpenOption.READ));
    // A direct reference to the class is a compiler warning.
    Class<?> extendedOptions = Class.forName("com.sun.nio.file.ExtendedOpenOption");
    for (String name : List.of("NOSHARE_WRITE", "NOSHARE_DELETE")) {
      options.add((OpenOption) extendedOptions.getField(name).get(null));
    }
    boolean isEditor = arguments.length > 1;
    if (isEditor) {
      options.add(StandardOpenOption.WRITE);
    }
    try (FileChannel file = FileChannel.open(Path.of(arguments[0]), options)) {
      if (isEditor) {
        file.truncate(file.write(StandardCharsets.UTF_8.encode(arguments[1])));
      }
      System.out.println(READY);
      var _ = System.in.read();
    }
  }
}
