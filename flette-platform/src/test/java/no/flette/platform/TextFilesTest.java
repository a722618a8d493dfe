package no.flette.platform;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.nio.charset.Charset;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TextFilesTest {
  @Test
  void removesTheByteOrderMarkAndLineTerminators() throws IOException {
    assertThat(TextFiles.decodeLines("\uFEFFblåbær\r\n\r\nsøt\n".getBytes(UTF_8)))
        .containsExactly("blåbær", "", "søt");
  }

  @ParameterizedTest
  @CsvSource({"blåbær,ISO-8859-1", "plan,UTF-16", "plan,UTF-16LE"})
  void rejectsOtherEncodings(String text, Charset charset) {
    assertThatIOException()
        .isThrownBy(() -> TextFiles.decodeLines(text.getBytes(charset)))
        .withMessageContaining("save it as UTF-8");
  }
}
