package no.flette.core;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.tngtech.archunit.base.DescribedPredicate;
import com.tngtech.archunit.core.domain.JavaAccess;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import com.tngtech.archunit.lang.ArchRule;
import com.tngtech.archunit.lang.conditions.ArchConditions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Random;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Enforces that the results of core depend on its arguments alone. */
class PurityTest {
  /** Matches the qualified name of a method, constructor or field. */
  private static final Pattern IMPURE_MEMBER =
      Pattern.compile(
          String.join(
              "|",
              "java\\.(io|net|sql|nio\\.file|nio\\.channels|lang\\.foreign|util\\.logging)\\..*",
              "java\\.lang\\.(Runtime|Process\\w*|IO|System(?!\\.arraycopy))\\..*",
              "java\\.time\\.(Clock\\..*|InstantSource\\..*|.*\\.now|ZoneId\\.systemDefault)",
              "java\\.util\\.(Date|Calendar|Timer|Locale\\.getDefault)\\b.*",
              "java\\..*([Rr]andom|\\.shuffle).*",
              "java\\.(lang\\.Thread|util\\.concurrent\\.|.*\\.parallel).*"));

  private static final ArchRule PURITY =
      noClasses()
          .should(
              ArchConditions.accessTargetWhere(
                  DescribedPredicate.<JavaAccess<?>>describe(
                      "it is I/O, a clock, randomness or a thread",
                      access ->
                          IMPURE_MEMBER
                              .matcher(access.getTargetOwner().getName() + "." + access.getName())
                              .matches())));

  @Test
  void usesNoIoClockRandomnessOrThread() {
    PURITY.check(
        new ClassFileImporter()
            .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
            .importPackages("no.flette.core"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"Files.size", "Instant.now", "nanoTime", "nextInt", "parallelStream"})
  void detectsImpureCall(String expectedTarget) {
    assertThatThrownBy(() -> PURITY.check(new ClassFileImporter().importClasses(Impure.class)))
        .isInstanceOf(AssertionError.class)
        .hasMessageContaining(expectedTarget);
  }

  static final class Impure {
    List<Object> callImpureMethods(Path path, Random random, List<String> names)
        throws IOException {
      return List.of(
          Files.size(path),
          Instant.now(),
          System.nanoTime(),
          random.nextInt(),
          names.parallelStream());
    }
  }
}
