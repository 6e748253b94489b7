import java.io.File;
import org.apache.avro.compiler.specific.SpecificCompiler;

/** Generates the class of an Avro schema. */
public class CompileSchema {
  public static void main(String[] arguments) throws Exception {
    SpecificCompiler.compileSchema(new File(arguments[0]), new File(arguments[1]));
  }
}
