package no.flette.testkit;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import org.junit.jupiter.api.extension.ExtendWith;

/**
 * Marks the test of an open bug. The test is reported as skipped if it fails with {@link
 * #messagePart}. It fails if it passes, or fails with another message.
 */
@Target(ElementType.METHOD)
@Retention(RetentionPolicy.RUNTIME)
@ExtendWith(ExpectedFailureExtension.class)
public @interface ExpectedFailure {
  /** Text in the message of the failure, or of one of its causes, that identifies the bug. */
  String messagePart();
}
