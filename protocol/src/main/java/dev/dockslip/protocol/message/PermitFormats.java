package dev.dockslip.protocol.message;

import java.util.List;

/** The encoding of {@link PermitMessage}s. */
final class PermitFormats {
  static final List<MessageFormat<?>> ALL =
      List.of(
          new MessageFormat<>(
              96,
              PermitMessage.Demand.class,
              (demand, writer) ->
                  writer
                      .writeString(demand.service())
                      .writeLong(Double.doubleToLongBits(demand.ratePerSecond()))
                      .writeBoolean(demand.isBacklog())
                      .writeVarint(demand.permitCount())
                      .writeLong(demand.timestamp()),
              reader ->
                  new PermitMessage.Demand(
                      reader.readString(),
                      Double.longBitsToDouble(reader.readLong()),
                      reader.readBoolean(),
                      reader.readVarintAsInt(),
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
}
