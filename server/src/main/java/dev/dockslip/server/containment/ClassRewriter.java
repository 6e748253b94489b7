package dev.dockslip.server.containment;

import static java.lang.constant.ConstantDescs.CD_MethodHandle;
import static java.lang.constant.ConstantDescs.CD_MethodHandles_Lookup;
import static java.lang.constant.ConstantDescs.CD_void;
import static java.lang.constant.ConstantDescs.MTD_void;

import java.lang.classfile.Attributes;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeTransform;
import java.lang.classfile.Instruction;
import java.lang.classfile.Label;
import java.lang.classfile.MethodModel;
import java.lang.classfile.Opcode;
import java.lang.classfile.TypeKind;
import java.lang.classfile.attribute.CodeAttribute;
import java.lang.classfile.attribute.StackMapTableAttribute;
import java.lang.classfile.constantpool.MethodHandleEntry;
import java.lang.classfile.instruction.BranchInstruction;
import java.lang.classfile.instruction.ConstantInstruction;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.LabelTarget;
import java.lang.classfile.instruction.StoreInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDesc;
import java.lang.constant.DirectMethodHandleDesc;
import java.lang.constant.DynamicCallSiteDesc;
import java.lang.constant.MethodHandleDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.reflect.AccessFlag;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Makes an application's class call {@link ApplicationHooks}: instead of the methods that stop the
 * JVM or allocate direct memory, and at each method entry and backward branch, where its thread can
 * then be stopped.
 */
public final class ClassRewriter {
  private static final ClassDesc HOOKS = ClassDesc.of(ApplicationHooks.class.getName());
  private static final ClassDesc BODY_HANDLER =
      ClassDesc.of("java.net.http.HttpResponse$BodyHandler");

  /**
   * No inserted instruction changes a frame, so the stack maps are copied. Computing them would
   * need every class that a method mentions, including those of absent optional libraries.
   */
  private static final ClassFile CLASS_FILES =
      ClassFile.of(ClassFile.StackMapsOption.DROP_STACK_MAPS);

  /** Insertions at most triple a method, whose branch offsets must still fit 16 bits. */
  private static final int MAX_EXTENDED_CODE_BYTES = Short.MAX_VALUE / 3;

  /** The size of a getter, which the JIT compiler inlines at any depth if it is unchanged. */
  private static final int ACCESSOR_CODE_BYTES = 5;

  private static final Set<Opcode.Kind> ALLOCATING_KINDS =
      Set.of(
          Opcode.Kind.INVOKE,
          Opcode.Kind.INVOKE_DYNAMIC,
          Opcode.Kind.NEW_PRIMITIVE_ARRAY,
          Opcode.Kind.NEW_REF_ARRAY,
          Opcode.Kind.NEW_MULTI_ARRAY);

  private static final Set<String> DIRECT_HANDLE_METHODS =
      Set.of("findStatic", "findVirtual", "unreflect");

  private ClassRewriter() {}

  /**
   * Returns the rewritten {@code classFile}.
   *
   * @throws IllegalArgumentException if it is malformed
   */
  public static byte[] rewriteClass(byte[] classFile) {
    return CLASS_FILES.transformClass(
        CLASS_FILES.parse(classFile),
        ClassTransform.transformingMethods(
            (builder, element) -> {
              if (element instanceof CodeAttribute code) {
                builder.transformCode(code, new CodeRewriter(code));
              } else {
                builder.with(element);
              }
            }));
  }

  private static final class CodeRewriter implements CodeTransform {
    private final CodeAttribute code;

    /** The {@link #allocationSiteCount} at each label that precedes the current instruction. */
    private final Map<Label, Integer> siteCountsByLabel = new HashMap<>();

    /** The instructions so far that may allocate. */
    private int allocationSiteCount;

    CodeRewriter(CodeAttribute code) {
      this.code = code;
    }

    @Override
    public void atStart(CodeBuilder builder) {
      // A loop in the JDK has no poll, but usually calls a lambda or another application method.
      if (canInsertCode()
          && (code.codeLength() > ACCESSOR_CODE_BYTES
              || code.parent().orElseThrow().flags().has(AccessFlag.SYNTHETIC))) {
        insertPoll(builder, /* mayAllocate= */ true);
      }
      // The new max_locals is computed from the instructions, but the copied tables may name more.
      if (countUsedSlots() < code.maxLocals()) {
        builder.iconst_0().istore(code.maxLocals() - 1);
      }
    }

    @Override
    public void accept(CodeBuilder builder, CodeElement element) {
      switch (element) {
        case BranchInstruction branch
            when canInsertCode() && siteCountsByLabel.containsKey(branch.target()) ->
            insertPoll(
                    builder,
                    siteCountsByLabel.getOrDefault(branch.target(), 0) < allocationSiteCount)
                .with(branch);
        case InvokeInstruction call when findHook(call) != null ->
            builder.invokestatic(
                HOOKS,
                findHook(call),
                call.opcode() == Opcode.INVOKESTATIC
                    ? call.typeSymbol()
                    : call.typeSymbol().insertParameterTypes(0, call.owner().asSymbol()));
        case InvokeInstruction call when canInsertCode() && isReflective(call) ->
            // Copies the Method from below its two arguments.
            builder
                .dup2_x1()
                .pop2()
                .dup_x2()
                .invokestatic(
                    HOOKS,
                    "checkReflectiveCall",
                    MethodTypeDesc.of(CD_void, call.owner().asSymbol()))
                .with(call);
        case InvokeInstruction call when canInsertCode() && isHttpRequest(call) ->
            builder
                .invokestatic(
                    HOOKS, "guardBodyHandler", MethodTypeDesc.of(BODY_HANDLER, BODY_HANDLER))
                .with(call);
        case InvokeInstruction call when isLookup(call, Set.of("bind")) ->
            builder.invokestatic(
                HOOKS,
                "bindMethod",
                call.typeSymbol().insertParameterTypes(0, CD_MethodHandles_Lookup));
        case InvokeInstruction call when canInsertCode() && isLookup(call, DIRECT_HANDLE_METHODS) ->
            builder
                .with(call)
                .invokestatic(
                    HOOKS,
                    "replaceExitHandle",
                    MethodTypeDesc.of(CD_MethodHandle, CD_MethodHandle));
        case InvokeInstruction call when canInsertCode() && mayUseContextLoader(call) ->
            builder.invokestatic(HOOKS, "adoptContextLoader", MTD_void).with(call);
        case ConstantInstruction.LoadConstantInstruction load
            when load.constantEntry() instanceof MethodHandleEntry handle
                && !replaceHandle(handle.asSymbol()).equals(handle.asSymbol()) ->
            builder.loadConstant(replaceHandle(handle.asSymbol()));
        case InvokeDynamicInstruction call -> rewriteMethodReferences(builder, call);
        default -> builder.with(element);
      }
      if (element instanceof LabelTarget target) {
        siteCountsByLabel.put(target.label(), allocationSiteCount);
      } else if (element instanceof Instruction instruction
          && ALLOCATING_KINDS.contains(instruction.opcode().kind())) {
        allocationSiteCount++;
      }
    }

    @Override
    public void atEnd(CodeBuilder builder) {
      code.findAttribute(Attributes.stackMapTable())
          .ifPresent(table -> builder.with(StackMapTableAttribute.of(table.entries())));
    }

    /** Returns the slots up to the highest one that a parameter or a store uses. */
    private int countUsedSlots() {
      MethodModel method = code.parent().orElseThrow();
      int slotCount = method.flags().has(AccessFlag.STATIC) ? 0 : 1;
      for (ClassDesc type : method.methodTypeSymbol().parameterList()) {
        slotCount += TypeKind.from(type).slotSize();
      }
      if (slotCount < code.maxLocals()) {
        for (CodeElement element : code) {
          if (element instanceof StoreInstruction store) {
            slotCount = Math.max(slotCount, store.slot() + store.typeKind().slotSize());
          }
        }
      }
      return slotCount;
    }

    private boolean canInsertCode() {
      return code.codeLength() <= MAX_EXTENDED_CODE_BYTES;
    }
  }

  /** The poll of a loop that cannot allocate reads no memory, so the loop is still vectorized. */
  private static CodeBuilder insertPoll(CodeBuilder builder, boolean mayAllocate) {
    return builder.invokestatic(
        HOOKS, mayAllocate ? "pollStopRequestsAndHeap" : "pollStopRequests", MTD_void);
  }

  private static void rewriteMethodReferences(CodeBuilder builder, InvokeDynamicInstruction call) {
    List<ConstantDesc> arguments =
        call.bootstrapArgs().stream().map(ClassRewriter::replaceHandle).toList();
    if (arguments.equals(call.bootstrapArgs())) {
      builder.with(call);
      return;
    }
    builder.invokedynamic(
        DynamicCallSiteDesc.of(
            call.bootstrapMethod(),
            call.name().stringValue(),
            call.typeSymbol(),
            arguments.toArray(ConstantDesc[]::new)));
  }

  private static ConstantDesc replaceHandle(ConstantDesc constant) {
    return constant instanceof DirectMethodHandleDesc handle
            && findHook(handle.owner(), handle.methodName()) != null
        ? MethodHandleDesc.ofMethod(
            DirectMethodHandleDesc.Kind.STATIC,
            HOOKS,
            findHook(handle.owner(), handle.methodName()),
            handle.invocationType())
        : constant;
  }

  private static @Nullable String findHook(InvokeInstruction call) {
    return findHook(call.owner().asSymbol(), call.name().stringValue());
  }

  /** Returns the name of the hook that replaces a method, or null. */
  private static @Nullable String findHook(ClassDesc owner, String methodName) {
    String descriptor = owner.descriptorString();
    if (methodName.equals("allocateDirect") && descriptor.equals("Ljava/nio/ByteBuffer;")) {
      return "allocateDirectBuffer";
    }
    if (methodName.equals("ofAuto") && descriptor.equals("Ljava/lang/foreign/Arena;")) {
      return "createAutoArena";
    }
    return ApplicationHooks.isExitMethod(descriptor, methodName) ? "refuseExit" : null;
  }

  /** Matches the forms of {@code send} and {@code sendAsync} that end with the body handler. */
  private static boolean isHttpRequest(InvokeInstruction call) {
    return call.owner().name().equalsString("java/net/http/HttpClient")
        && call.typeSymbol().parameterCount() == 2
        && call.typeSymbol().parameterType(1).equals(BODY_HANDLER);
  }

  private static boolean isLookup(InvokeInstruction call, Set<String> methodNames) {
    return call.owner().name().equalsString("java/lang/invoke/MethodHandles$Lookup")
        && methodNames.contains(call.name().stringValue());
  }

  private static boolean mayUseContextLoader(InvokeInstruction call) {
    String owner = call.owner().asInternalName();
    return call.name().equalsString("getContextClassLoader")
        || owner.equals("java/util/ServiceLoader")
        || owner.equals("dev/dockslip/api/Codec")
        || (owner.startsWith("tools/jackson/databind/") && owner.endsWith("Mapper"))
        || (owner.startsWith("javax/") && call.opcode() != Opcode.INVOKEINTERFACE);
  }

  private static boolean isReflective(InvokeInstruction call) {
    return call.name().equalsString("invoke")
        && call.owner().name().equalsString("java/lang/reflect/Method");
  }
}
