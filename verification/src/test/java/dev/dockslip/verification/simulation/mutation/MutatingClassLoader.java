package dev.dockslip.verification.simulation.mutation;

import java.io.IOException;
import java.io.InputStream;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassHierarchyResolver;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.Instruction;
import java.lang.classfile.Label;
import java.lang.classfile.MethodModel;
import java.lang.classfile.MethodTransform;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.lang.constant.MethodTypeDesc;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Loads its own copy of all Dockslip classes, with every {@link Mutation} compiled in behind {@link
 * MutantRunner#isActive}. One copy serves all mutations, so the JIT compiler warms up only once.
 */
final class MutatingClassLoader extends ClassLoader {
  private final ClassFile classFile =
      ClassFile.of(
          ClassFile.ClassHierarchyResolverOption.of(
              ClassHierarchyResolver.ofClassLoading(getParent())));
  private final Set<Mutation> appliedMutations = ConcurrentHashMap.newKeySet();

  MutatingClassLoader() {
    super(MutatingClassLoader.class.getClassLoader());
  }

  /** Returns whether the production code still has the instruction that {@code mutation} names. */
  boolean isApplicable(Mutation mutation) throws ClassNotFoundException {
    loadClass(mutation.rewrite.getClassName());
    return appliedMutations.contains(mutation);
  }

  @Override
  protected synchronized Class<?> loadClass(String name, boolean resolve)
      throws ClassNotFoundException {
    if (!name.startsWith("dev.dockslip.")) {
      return super.loadClass(name, resolve);
    }
    Class<?> loaded = findLoadedClass(name);
    if (loaded != null) {
      return loaded;
    }
    byte[] bytes = readClass(name);
    for (Mutation mutation : Mutation.values()) {
      if (mutation.rewrite.getClassName().equals(name)) {
        bytes = classFile.transformClass(classFile.parse(bytes), createTransform(mutation));
      }
    }
    return defineClass(name, bytes, 0, bytes.length);
  }

  private byte[] readClass(String name) throws ClassNotFoundException {
    try (InputStream input = getResourceAsStream(name.replace('.', '/') + ".class")) {
      if (input == null) {
        throw new ClassNotFoundException(name);
      }
      return input.readAllBytes();
    } catch (IOException exception) {
      throw new ClassNotFoundException(name, exception);
    }
  }

  private ClassTransform createTransform(Mutation mutation) {
    return (builder, element) -> {
      if (element instanceof MethodModel method) {
        builder.transformMethod(
            method, createTransform(mutation, method.methodName().stringValue()));
      } else {
        builder.with(element);
      }
    };
  }

  private MethodTransform createTransform(Mutation mutation, String methodName) {
    return MethodTransform.transformingCode(
        (code, element) -> {
          if (element instanceof Instruction instruction
              && mutation.rewrite.matches(methodName, instruction)) {
            appliedMutations.add(mutation);
            emitSwitch(code, mutation, instruction);
          } else {
            code.with(element);
          }
        });
  }

  private static void emitSwitch(CodeBuilder code, Mutation mutation, Instruction original) {
    Label unchanged = code.newLabel();
    Label end = code.newLabel();
    code.loadConstant(mutation.ordinal())
        .invokestatic(
            ClassDesc.of(MutantRunner.class.getName()),
            "isActive",
            MethodTypeDesc.of(ConstantDescs.CD_boolean, ConstantDescs.CD_int))
        .ifeq(unchanged);
    mutation.rewrite.replacement().accept(code, original);
    code.goto_(end).labelBinding(unchanged).with(original).labelBinding(end);
  }
}
