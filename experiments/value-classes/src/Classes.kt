package k

import com.fasterxml.jackson.annotation.*
import com.google.gson.annotations.SerializedName
import kotlinx.serialization.*
import java.time.Instant
data class Parcel(val id: String, val count: Int = 1, val unit: String = "kg")
data class AllDefault(val a: Int = 2, val b: Int = a * 2, val tags: List<String> = listOf("x", "y"))
data class Required(val id: String, val note: String?, val n: Int)
data class Named(@JsonProperty("amount_cents") val amount: Long, val currency: String = "EUR")
data class AllNamed(@JsonProperty("a_x") val amount: Long, @JsonProperty("cur") val currency: String = "EUR") { init { require(amount >= 0) } }
data class SameNamed(@JsonProperty("amount") val amount: Long, @JsonProperty("currency") val currency: String = "EUR")
data class Creator @JsonCreator constructor(@JsonProperty("a_x") val amount: Long, @JsonProperty("cur") val currency: String = "EUR")
data class GetNamed(@get:JsonProperty("a_x") val amount: Long, @field:JsonProperty("cur") val currency: String = "EUR")
data class Formatted(@JsonFormat(pattern = "dd.MM.uuuu") val day: java.time.LocalDate, @JsonAlias("qty") val count: Int = 1)
data class Millis(@dev.dockslip.api.NumericTime(java.time.temporal.ChronoUnit.MILLIS) val at: Instant)
sealed class Status { object Open : Status(); data object Closed : Status(); data class Held(val why: String = "none") : Status() }
sealed interface Ev { object Ping : Ev; data class Scan(val dock: String, val n: Int = 3) : Ev }
data class Holder(val status: Status = Status.Open, val history: List<Status> = listOf(Status.Open, Status.Open, Status.Closed))
@JvmInline value class Id(val value: String)
@JvmInline value class Cents(val value: Long)
data class Valued(val id: Id, val price: Cents = Cents(5), val others: List<Id> = emptyList())
data class ValuedNamed(@JsonProperty("the_key") val id: Id, var price: Cents = Cents(5))
data class Timed(val timeout: kotlin.time.Duration)
data class Unsigned(val n: UInt)
data class Gsoned(@SerializedName("amt") val amount: Long, val unit: String = "kg")
data class Moshied(@com.squareup.moshi.Json(name = "amt") val amount: Long)
@Serializable enum class Mode { @SerialName("by-air") AIR, @SerialName("by-sea") SEA }
@Serializable data class Serial(@SerialName("amt") val amount: Long, @SerialName("hot") val isUrgent: Boolean = true, val mode: Mode = Mode.SEA)
@Serializable sealed class SerialEv { @Serializable @SerialName("scan") data class Scan(val dock: String) : SerialEv() }
class Body(val id: String) { var count = 7; val label = "P-$id"; @Transient val cache = mutableListOf<String>() }
data class Lazied(val id: String) { val upper by lazy { id.uppercase() } }
class Plain(x: Int = 5, val count: Int = 1) { val y = x }
class NonProp(name: String, val count: Int = 4) { val label = name }
open class Base(val tenant: String = "t0")
data class Derived(val id: String, val n: Int = 2) : Base()
@JsonInclude(JsonInclude.Include.NON_NULL) data class Omit(val id: String, val note: String? = "none")
data class Flag(val isOpen: Boolean = true, val id: String)
@JvmRecord data class Rec(val id: String, val count: Int = 1, val unit: String = "kg")
class Mutable { var items: List<String> = listOf("a", "b"); var m: Map<String, Int> = mapOf("a" to 1); var s = setOf(1, 2); var e = emptyList<Int>(); var b = buildList { add(1); add(2) }; var bm = buildMap { put("a", 1) } }
data class Paired(val p: Pair<String, Int> = "a" to 1)
data class Empty(val id: String = "") { companion object { val NONE = Empty() } }
@com.fasterxml.jackson.databind.annotation.JsonNaming(com.fasterxml.jackson.databind.PropertyNamingStrategies.SnakeCaseStrategy::class) data class Snake(val amountCents: Long, val unitName: String = "kg")
