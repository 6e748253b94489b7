package dev.dockslip.protocol.message;

import dev.dockslip.protocol.ByteReader;
import dev.dockslip.protocol.ByteWriter;
import java.util.List;

/** The encoding of {@link PermitMessage}s. */
final class PermitFormats {
  static final List<MessageFormat<?>> ALL =
      List.of(
          new MessageFormat<>(
              96,
              PermitMessage.Demand.class,
              PermitFormats::writeDemand,
              PermitFormats::readDemand),
          new MessageFormat<>(
              97,
              PermitMessage.ExtendedDemand.class,
              (extended, writer) ->
                  writeDemand(extended.demand(), writer.writeVarint(extended.validityNanos())),
              reader -> {
                long validityNanos = reader.readVarint();
                return new PermitMessage.ExtendedDemand(readDemand(reader), validityNanos);
              }),
          new MessageFormat<>(
              98,
              PermitMessage.LoanRequest.class,
              (request, writer) ->
                  writer.writeString(request.service()).writeLong(request.timestamp()),
              reader -> new PermitMessage.LoanRequest(reader.readString(), reader.readLong())),
          new MessageFormat<>(
              225,
              PermitMessage.Loan.class,
              (loan, writer) ->
                  writer
                      .writeString(loan.service())
                      .writeList(loan.shares(), (share, target) -> target.writeVarint(share))
                      .writeBoolean(loan.isSettled())
                      .writeLong(loan.timestamp()),
              reader ->
                  new PermitMessage.Loan(
                      reader.readString(),
                      reader.readList(ByteReader::readVarintAsInt),
                      reader.readBoolean(),
                      reader.readLong())),
          new MessageFormat<>(
              224,
              PermitMessage.Grant.class,
              (grant, writer) ->
                  writer
                      .writeString(grant.service())
                      .writeBoolean(grant.isBacklog())
                      .writeVarint(grant.permitCount())
                      .writeLong(grant.timestamp()),
              reader ->
                  new PermitMessage.Grant(
                      reader.readString(),
                      reader.readBoolean(),
                      reader.readVarintAsInt(),
                      reader.readLong())));

  private PermitFormats() {}

  private static void writeDemand(PermitMessage.Demand demand, ByteWriter writer) {
    writer
        .writeString(demand.service())
        .writeLong(Double.doubleToLongBits(demand.ratePerSecond()))
        .writeBoolean(demand.isBacklog())
        .writeVarint(demand.permitCount())
        .writeLong(demand.timestamp());
  }

  private static PermitMessage.Demand readDemand(ByteReader reader) {
    return new PermitMessage.Demand(
        reader.readString(),
        Double.longBitsToDouble(reader.readLong()),
        reader.readBoolean(),
        reader.readVarintAsInt(),
        reader.readLong());
  }
}
