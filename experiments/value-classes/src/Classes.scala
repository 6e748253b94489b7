package sc
import com.fasterxml.jackson.annotation._
case class Parcel(id: String, count: Int = 1, unit: String = "kg")
case class Opt(id: String, note: Option[String] = None)
case class Lst(ids: List[String])
case class Named(@JsonProperty("amt") amount: Long, unit: String = "kg")
object Outer { case class Inner(id: String, count: Int = 4) }
case object Single
case class Body(id: String) { val label = "P-" + id }
case class One(count: Int = 3)
