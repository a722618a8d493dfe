package no.flette.cli.setup;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SelectionEditorTest {
  @TempDir Path root;

  @ParameterizedTest
  @ValueSource(strings = {"x|y", "Plan \"A\"", "site/plans"})
  void takesTheNameOfAnExistingDirectoryLiterally(String name) throws IOException {
    Path directory = Files.createDirectories(root.resolve(name));

    assertThat(
            SelectionEditor.parseArguments(root, List.of(), List.of(name, directory.toString()))
                .getExcludedPaths())
        .containsExactly(name, name);
  }
}
