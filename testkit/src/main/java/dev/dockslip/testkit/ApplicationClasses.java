package dev.dockslip.testkit;

import dev.dockslip.api.Application;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.CodeElement;
import java.lang.classfile.constantpool.ClassEntry;
import java.lang.classfile.constantpool.PoolEntry;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ConstantDescs;
import java.security.CodeSource;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;

/** Finds the classes whose static fields a handler can reach, and that can be read safely. */
final class ApplicationClasses {
  /** Calling these has no effect outside the JVM's memory, and needs no set-up. */
  private static final Pattern SELF_CONTAINED_OWNER =
      Pattern.compile(
          "(java/(util|time|math|text|nio/charset)|dev/dockslip/api|org/slf4j)/.*"
              + "|java/lang/(Object|Record|Enum|Class|String.*|Boolean|Integer|Long|Double|Math)");

  private static final ClassValue<List<Class<?>>> CLASSES_BY_HANDLER_TYPE =
      new ClassValue<>() {
        @Override
        protected List<Class<?>> computeValue(Class<?> handlerType) {
          return findReachableClasses(handlerType);
        }
      };

  private ApplicationClasses() {}

  static List<Class<?>> listClasses(Application application) {
    return application.keyTypes().values().stream()
        .flatMap(binding -> CLASSES_BY_HANDLER_TYPE.get(binding.handler().getClass()).stream())
        .distinct()
        .toList();
  }

  /** Returns whether {@code type} was compiled together with {@code other}, unlike a library. */
  static boolean isSameProject(Class<?> type, Class<?> other) {
    CodeSource source = type.getProtectionDomain().getCodeSource();
    if (source == null || source.getLocation() == null) {
      return false;
    }
    // A build keeps its main and test classes in separate directories.
    return source.equals(other.getProtectionDomain().getCodeSource())
        || (source.getLocation().getPath().endsWith("/")
            && !type.getName().startsWith("dev.dockslip."));
  }

  private static List<Class<?>> findReachableClasses(Class<?> handlerType) {
    // A lambda has no class file, and its name starts with that of the class with its code.
    Class<?> root =
        handlerType.isHidden()
            ? loadClass(handlerType.getName().split("\\$\\$Lambda", -1)[0], handlerType)
                .orElse(handlerType.getNestHost())
            : handlerType;
    List<Class<?>> classes = new ArrayList<>(List.of(root));
    Set<String> names = new HashSet<>(Set.of(root.getName().replace('.', '/')));
    for (int index = 0; index < classes.size(); index++) {
      for (PoolEntry entry :
          readClass(classes.get(index)).stream()
              .flatMap(ApplicationClasses::streamEntries)
              .toList()) {
        if (entry instanceof ClassEntry reference && names.add(reference.asInternalName())) {
          loadClass(reference.asInternalName().replace('/', '.'), root)
              .filter(type -> !type.isArray() && isSameProject(type, root))
              .ifPresent(classes::add);
        }
      }
    }
    // Reading a field initializes its class, and the JVM does not tell whether that has happened.
    return classes.stream()
        .filter(type -> type.isAssignableFrom(root) || isSafeToInitialize(type))
        .toList();
  }

  private static Stream<PoolEntry> streamEntries(ClassModel model) {
    return StreamSupport.stream(model.constantPool().spliterator(), false);
  }

  private static boolean isSafeToInitialize(Class<?> type) {
    Class<?> superclass = type.getSuperclass();
    return (superclass == null
            || superclass.getClassLoader() == null
            || isSafeToInitialize(superclass))
        && readClass(type).map(ApplicationClasses::hasSelfContainedInitializer).orElse(false);
  }

  /** Also checks the constructors, which the initializer of a singleton may call. */
  private static boolean hasSelfContainedInitializer(ClassModel model) {
    String name = model.thisClass().asInternalName();
    List<CodeElement> initializer = listCode(model, ConstantDescs.CLASS_INIT_NAME);
    boolean createsInstance =
        initializer.stream()
            .anyMatch(
                element ->
                    element instanceof InvokeInstruction call
                        && call.owner().name().equalsString(name));
    return Stream.concat(
            initializer.stream(),
            createsInstance ? listCode(model, ConstantDescs.INIT_NAME).stream() : Stream.empty())
        .allMatch(element -> isSelfContained(element, name));
  }

  private static boolean isSelfContained(CodeElement element, String className) {
    return switch (element) {
      case InvokeInstruction call when call.owner().name().equalsString(className) ->
          call.name().equalsString(ConstantDescs.INIT_NAME) || call.name().equalsString("$values");
      case InvokeInstruction call ->
          SELF_CONTAINED_OWNER.matcher(call.owner().asInternalName()).matches();
      case FieldInstruction field ->
          field.owner().name().equalsString(className)
              || SELF_CONTAINED_OWNER.matcher(field.owner().asInternalName()).matches();
      default -> true;
    };
  }

  private static List<CodeElement> listCode(ClassModel model, String methodName) {
    return model.methods().stream()
        .filter(method -> method.methodName().equalsString(methodName))
        .flatMap(method -> method.code().stream())
        .flatMap(code -> code.elementStream())
        .toList();
  }

  private static Optional<Class<?>> loadClass(String name, Class<?> caller) {
    try {
      return Optional.of(Class.forName(name, /* initialize= */ false, caller.getClassLoader()));
    } catch (ClassNotFoundException | LinkageError _) {
      return Optional.empty(); // It belongs to an optional library.
    }
  }

  private static Optional<ClassModel> readClass(Class<?> type) {
    try (InputStream input =
        type.getResourceAsStream("/" + type.getName().replace('.', '/') + ".class")) {
      return input == null
          ? Optional.empty()
          : Optional.of(ClassFile.of().parse(input.readAllBytes()));
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
