package dev.dockslip.verification.simulation.mutation;

import java.lang.classfile.CodeBuilder;
import java.lang.classfile.Instruction;
import java.lang.classfile.Opcode;
import java.lang.classfile.TypeKind;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDesc;
import java.lang.constant.ConstantDescs;
import java.lang.constant.MethodTypeDesc;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;

/**
 * Replaces instructions in one production method, and in its lambdas.
 *
 * @param method the class name after {@code dev.dockslip.}, a dot and the method name
 * @param operation the name of a called method, or an opcode, followed by the field if it accesses
 *     one
 * @param replacement emits code with the same effect on the stack as the given instruction
 */
record Rewrite(String method, String operation, BiConsumer<CodeBuilder, Instruction> replacement) {
  /** Omits a call of a void method, or a write of a field. */
  static Rewrite skip(String method, String operation) {
    return new Rewrite(method, operation, Rewrite::discardOperands);
  }

  /** Uses {@code value} as the result. A boolean is the integer 0 or 1. */
  static Rewrite replaceResult(String method, String operation, ConstantDesc value) {
    return new Rewrite(
        method,
        operation,
        (code, instruction) -> {
          discardOperands(code, instruction);
          code.loadConstant(value);
        });
  }

  /** Adds {@code amount} to a result of type long. */
  static Rewrite addToResult(String method, String operation, long amount) {
    return new Rewrite(
        method,
        operation,
        (code, instruction) -> code.with(instruction).loadConstant(amount).ladd());
  }

  /** Runs the effect that the method passes to {@code Journal.afterCommit} at once. */
  static Rewrite runBeforeCommit(String method) {
    ClassDesc runnable = ClassDesc.of(Runnable.class.getName());
    return new Rewrite(
        method,
        "afterCommit",
        (code, _) ->
            code.invokeinterface(runnable, "run", MethodTypeDesc.of(ConstantDescs.CD_void)).pop());
  }

  String getClassName() {
    return "dev.dockslip." + method.substring(0, method.lastIndexOf('.'));
  }

  boolean matches(String methodName, Instruction instruction) {
    String expectedName = method.substring(method.lastIndexOf('.') + 1);
    String name =
        switch (instruction) {
          case InvokeInstruction call -> call.name().stringValue();
          case FieldInstruction field -> field.opcode() + " " + field.name().stringValue();
          default -> instruction.opcode().name();
        };
    return name.equals(operation)
        && (methodName.equals(expectedName)
            || methodName.startsWith("lambda$" + expectedName + "$"));
  }

  private static void discardOperands(CodeBuilder code, Instruction instruction) {
    List<ClassDesc> operands = new ArrayList<>();
    if (instruction.opcode() != Opcode.INVOKESTATIC) {
      operands.add(ConstantDescs.CD_Object);
    }
    if (instruction instanceof InvokeInstruction call) {
      operands.addAll(call.typeSymbol().parameterList());
    } else if (instruction instanceof FieldInstruction field && field.opcode() == Opcode.PUTFIELD) {
      operands.add(field.typeSymbol());
    }
    for (ClassDesc operand : operands.reversed()) {
      if (TypeKind.from(operand).slotSize() == 2) {
        code.pop2();
      } else {
        code.pop();
      }
    }
  }
}
