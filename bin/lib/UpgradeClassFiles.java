import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassFileVersion;
import java.lang.classfile.ClassHierarchyResolver;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeTransform;

/**
 * Rewrites the classes of the jar that the argument names as Java 8 class files, with stack maps.
 * The JVM's start-up cache omits classes without them: journal/start-up.md.
 */
void main(String[] arguments) throws IOException {
  ClassTransform upgrade =
      ClassTransform.dropping(ClassFileVersion.class::isInstance)
          .andThen(ClassTransform.transformingMethodBodies(CodeTransform.ACCEPT_ALL))
          .andThen(ClassTransform.endHandler(type -> type.withVersion(ClassFile.JAVA_8_VERSION, 0)));
  try (FileSystem jar = FileSystems.newFileSystem(Path.of(arguments[0]));
      URLClassLoader original =
          new URLClassLoader(new URL[] {Path.of(arguments[0]).toUri().toURL()});
      Stream<Path> entries = Files.walk(jar.getPath("/"))) {
    ClassFile parser =
        ClassFile.of(
            ClassFile.StackMapsOption.GENERATE_STACK_MAPS,
            ClassFile.ClassHierarchyResolverOption.of(
                ClassHierarchyResolver.ofResourceParsing(original).cached()));
    for (Path entry : entries.filter(path -> path.toString().endsWith(".class")).toList()) {
      if (parser.parse(entry).majorVersion() < ClassFile.JAVA_8_VERSION) {
        Files.write(entry, parser.transformClass(parser.parse(entry), upgrade));
      }
    }
  }
}
