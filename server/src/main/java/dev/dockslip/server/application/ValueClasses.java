package dev.dockslip.server.application;

import com.fasterxml.jackson.annotation.JsonGetter;
import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonProperty;
import dev.dockslip.api.LegacyJson;
import dev.dockslip.api.codec.JsonCodec;
import dev.dockslip.api.dialect.DeclarationCheck;
import java.io.IOException;
import java.io.InputStream;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.CodeElement;
import java.lang.classfile.Instruction;
import java.lang.classfile.MethodModel;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.ConstantInstruction;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.LoadInstruction;
import java.lang.classfile.instruction.ReturnInstruction;
import java.lang.constant.ClassDesc;
import java.lang.invoke.MethodType;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.jar.JarEntry;
import java.util.jar.JarFile;
import java.util.stream.Stream;

/**
 * Finds the classes of an application whose JSON from before data format 4 needs attention. State
 * and timer payloads are declared in handlers, so it reads the class literals in the bytecode that
 * uses the API, and runs no provider.
 */
public final class ValueClasses {
  /** What the upgrade does to the values of a class. */
  public enum Problem {
    /** Stored JSON that the setter changes pauses its key. */
    CONVERTING_SETTER,

    /** Stored JSON of state that differs from the getter's result pauses its key. */
    DERIVED_GETTER,

    /** Events, emits and requests are now written with the names of another library. */
    RENAMED_PROPERTY,

    /** The class cannot be declared. */
    UNSUPPORTED
  }

  /** One problem of one class. */
  public record Finding(String className, Problem problem, String detail) {}

  /** {@code classCount} counts the classes that were examined. */
  public record Report(int classCount, List<Finding> findings) {}

  /** A class literal, and the call that follows it. */
  private record Declaration(ClassDesc literal, String method) {
    boolean isState() {
      return method.matches(".*/((Value|Map)State\\.\\w+|Codec\\.strictJson)");
    }

    boolean isMessage() {
      return method.startsWith(API_PREFIX) && !isState();
    }
  }

  private static final String API_PREFIX = "dev/dockslip/api/";

  private final ClassLoader loader;
  private final Set<Declaration> declarations = new LinkedHashSet<>();
  private final Set<Finding> findings = new LinkedHashSet<>();

  private ValueClasses(ClassLoader loader) {
    this.loader = loader;
  }

  /** Examines the application in {@code path}, which is a jar or a directory of jars. */
  public static Report checkApplication(Path path) throws IOException {
    ApplicationJars jars = ApplicationJars.findJars(path);
    ValueClasses check = new ValueClasses(ApplicationClassLoader.createForJars(jars));
    for (Path file : jars.files()) {
      check.scanJar(file);
    }
    Set<Class<?>> classes = new LinkedHashSet<>();
    for (Declaration declaration : check.declarations) {
      try {
        classes.addAll(check.checkDeclaration(declaration));
      } catch (LinkageError | TypeNotPresentException _) {
        // A node cannot load the class from these jars either, so it has stored no value of it.
      }
    }
    return new Report(
        classes.size(),
        check.findings.stream().sorted(Comparator.comparing(Finding::className)).toList());
  }

  private void scanJar(Path file) throws IOException {
    try (JarFile jar = new JarFile(file.toFile())) {
      for (JarEntry entry : Collections.list(jar.entries())) {
        if (entry.getName().endsWith(".class")
            && !entry.getName().matches("dev/dockslip/(api|client|protocol)/.*")) {
          byte[] bytes = readAllBytes(jar.getInputStream(entry));
          if (new String(bytes, StandardCharsets.ISO_8859_1).contains(API_PREFIX)) {
            ClassFile.of().parse(bytes).methods().forEach(this::scanMethod);
          }
        }
      }
    }
  }

  /** The application's own helper may pass a literal on to the API. The JDK and loggers do not. */
  private void scanMethod(MethodModel method) {
    List<ClassDesc> literals = new ArrayList<>();
    for (CodeElement element : listInstructions(method)) {
      if (element instanceof ConstantInstruction constant
          && constant.constantValue() instanceof ClassDesc literal) {
        literals.add(literal);
      } else if (element instanceof InvokeInstruction call
          && call.type().stringValue().matches(".*Ljava/lang/Class;.*\\).*")) {
        String target = call.owner().asInternalName() + "." + call.name().stringValue();
        if (!target.startsWith("java/") && !target.endsWith(".getLogger")) {
          literals.forEach(literal -> declarations.add(new Declaration(literal, target)));
        }
        literals.clear();
      }
    }
  }

  private Class<?> loadClass(ClassDesc literal) {
    return MethodType.fromMethodDescriptorString("()" + literal.descriptorString(), loader)
        .returnType();
  }

  private Set<Class<?>> checkDeclaration(Declaration declaration) throws IOException {
    Class<?> root = loadClass(declaration.literal);
    Set<Class<?>> classes = DeclarationCheck.listClasses(root);
    try {
      if (declaration.isMessage()) {
        JsonCodec.forMessages(root);
      }
    } catch (IllegalArgumentException refusal) {
      findings.add(
          new Finding(root.getName(), Problem.UNSUPPORTED, String.valueOf(refusal.getMessage())));
    }
    for (Class<?> type : classes) {
      if (!declaresReading(root) && !declaresReading(type)) {
        checkSetters(type);
      }
      if (!declaration.isMessage()) {
        checkGetters(type);
      }
      if (!declaration.isState() && DeclarationCheck.hasForeignNames(type)) {
        findings.add(
            new Finding(
                type.getName(),
                Problem.RENAMED_PROPERTY,
                "its JSON now has the names of its annotations; let its open calls finish, and update the consumers of its emits"));
      }
    }
    return classes;
  }

  private static boolean declaresReading(Class<?> type) {
    return type.isAnnotationPresent(LegacyJson.class)
        || Stream.concat(Stream.ofNullable(type.getSuperclass()), Stream.of(type.getInterfaces()))
            .anyMatch(ValueClasses::declaresReading);
  }

  private void checkSetters(Class<?> type) throws IOException {
    for (Field field : streamFields(type).toList()) {
      for (Method method : streamMethods(type).toList()) {
        if (List.of(method.getParameterTypes()).equals(List.of(field.getType()))
            && hasPropertyName(method, field)
            && (method.getName().startsWith("set")
                || method.isAnnotationPresent(JsonProperty.class))
            && !assignsArgument(method, field)) {
          findings.add(
              new Finding(
                  type.getName(),
                  Problem.CONVERTING_SETTER,
                  method.getName()
                      + " does more than assign its field; annotate the class with @LegacyJson"));
        }
      }
    }
  }

  private void checkGetters(Class<?> type) {
    JsonIgnoreProperties ignored = type.getAnnotation(JsonIgnoreProperties.class);
    for (Method method : streamMethods(type).toList()) {
      JsonProperty property = method.getAnnotation(JsonProperty.class);
      JsonGetter getter = method.getAnnotation(JsonGetter.class);
      if (method.getParameterCount() > 0 || (property == null && getter == null)) {
        continue;
      }
      String declaredName =
          property != null ? property.value() : Objects.requireNonNull(getter).value();
      boolean isDeclared =
          ignored != null
              && Arrays.stream(ignored.value())
                  .anyMatch(name -> name.equals(declaredName) || hasName(method, name));
      if (!isDeclared && streamFields(type).noneMatch(field -> hasPropertyName(method, field))) {
        findings.add(
            new Finding(
                type.getName(),
                Problem.DERIVED_GETTER,
                method.getName()
                    + " has no field; unless its result never changes, name its property in @JsonIgnoreProperties(allowGetters = true)"));
      }
    }
  }

  private static boolean hasPropertyName(Method accessor, Field field) {
    return hasName(accessor, field.getName())
        || (field.getName().startsWith("is") && hasName(accessor, field.getName().substring(2)));
  }

  private static boolean hasName(Method accessor, String propertyName) {
    String name = propertyName.replace("_", "").toLowerCase(Locale.ROOT);
    return Stream.of("", "get", "is", "set")
        .anyMatch(prefix -> accessor.getName().equalsIgnoreCase(prefix + name));
  }

  /**
   * Returns whether {@code setter} only stores its argument in {@code field}, if it is not null.
   */
  private boolean assignsArgument(Method setter, Field field) throws IOException {
    Class<?> owner = setter.getDeclaringClass();
    String descriptor =
        MethodType.methodType(setter.getReturnType(), setter.getParameterTypes())
            .toMethodDescriptorString();
    ClassModel model =
        ClassFile.of()
            .parse(
                readAllBytes(
                    Objects.requireNonNull(
                        loader.getResourceAsStream(owner.getName().replace('.', '/') + ".class"))));
    List<Instruction> instructions =
        model.methods().stream()
            .filter(method -> method.methodName().equalsString(setter.getName()))
            .filter(method -> method.methodType().equalsString(descriptor))
            .flatMap(method -> listInstructions(method).stream())
            .toList();
    return field.getDeclaringClass().isAssignableFrom(owner)
        && instructions.stream().allMatch(instruction -> isPartOfAssignment(instruction, field));
  }

  private static boolean isPartOfAssignment(Instruction instruction, Field field) {
    return switch (instruction) {
      case LoadInstruction _, ReturnInstruction _ -> true;
      case ConstantInstruction constant -> "<set-?>".equals(constant.constantValue());
      case InvokeInstruction call -> call.name().equalsString("checkNotNullParameter");
      case FieldInstruction access ->
          access.opcode() == Opcode.PUTFIELD && access.name().equalsString(field.getName());
      default -> false;
    };
  }

  private static List<Instruction> listInstructions(MethodModel method) {
    return method.code().stream()
        .flatMap(code -> code.elementStream())
        .filter(Instruction.class::isInstance)
        .map(Instruction.class::cast)
        .toList();
  }

  private static Stream<Field> streamFields(Class<?> type) {
    return streamHierarchy(type)
        .flatMap(owner -> Arrays.stream(owner.getDeclaredFields()))
        .filter(field -> !Modifier.isStatic(field.getModifiers()));
  }

  private static Stream<Method> streamMethods(Class<?> type) {
    return streamHierarchy(type)
        .flatMap(owner -> Arrays.stream(owner.getDeclaredMethods()))
        .filter(method -> (method.getModifiers() & (Modifier.STATIC | Modifier.ABSTRACT)) == 0);
  }

  private static Stream<Class<?>> streamHierarchy(Class<?> type) {
    return Stream.iterate(
        type,
        owner -> owner != null && !DeclarationCheck.isPlatformClass(owner),
        Class::getSuperclass);
  }

  private static byte[] readAllBytes(InputStream input) throws IOException {
    try (input) {
      return input.readAllBytes();
    }
  }
}
