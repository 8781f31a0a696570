package app.dunhollow.db.rig.fleetbench.socket;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/** Native memory for the datagrams of one {@code sendmmsg} or {@code recvmmsg} call. */
final class DatagramBatch {
  static final int CAPACITY = 64;

  // The fields of an mmsghdr.
  private static final int HEADER_BYTES = 64;
  private static final int NAME_LENGTH_OFFSET = 8;
  private static final int VECTOR_OFFSET = 16;
  private static final int VECTOR_COUNT_OFFSET = 24;
  private static final int CONTROL_OFFSET = 32;
  private static final int CONTROL_LENGTH_OFFSET = 40;
  private static final int RECEIVED_LENGTH_OFFSET = 56;

  // A slot holds a sockaddr_in, an iovec, a cmsghdr with an in_pktinfo, and the payload.
  private static final int SLOT_BYTES = 2_048;
  private static final int SLOT_PORT_OFFSET = 2;
  private static final int SLOT_REMOTE_OFFSET = 4;
  private static final int SLOT_VECTOR_OFFSET = 16;
  private static final int SLOT_LENGTH_OFFSET = 24;
  private static final int SLOT_CONTROL_OFFSET = 32;
  private static final int SLOT_SOURCE_OFFSET = 52;
  private static final int SLOT_DESTINATION_OFFSET = 56;
  private static final int SLOT_PAYLOAD_OFFSET = 64;
  private static final int CONTROL_MESSAGE_BYTES = 28;

  private final ByteBuffer memory =
      ByteBuffer.allocateDirect(CAPACITY * (HEADER_BYTES + SLOT_BYTES))
          .order(ByteOrder.nativeOrder());
  private final ByteBuffer bigEndianMemory = memory.duplicate().order(ByteOrder.BIG_ENDIAN);
  private final long address = Syscalls.getAddress(memory);

  DatagramBatch() {
    for (int index = 0; index < CAPACITY; index++) {
      int header = index * HEADER_BYTES;
      int slot = getSlotOffset(index);
      memory
          .putLong(header, address + slot)
          .putInt(header + NAME_LENGTH_OFFSET, Syscalls.SOCKADDR_BYTES)
          .putLong(header + VECTOR_OFFSET, address + slot + SLOT_VECTOR_OFFSET)
          .putLong(header + VECTOR_COUNT_OFFSET, 1)
          .putLong(header + CONTROL_OFFSET, address + slot + SLOT_CONTROL_OFFSET)
          .putLong(header + CONTROL_LENGTH_OFFSET, SLOT_PAYLOAD_OFFSET - SLOT_CONTROL_OFFSET)
          .put(slot, Syscalls.encodeAddress(0, 0))
          .putLong(slot + SLOT_VECTOR_OFFSET, address + slot + SLOT_PAYLOAD_OFFSET)
          .putLong(slot + SLOT_LENGTH_OFFSET, SLOT_BYTES - SLOT_PAYLOAD_OFFSET)
          .putLong(slot + SLOT_CONTROL_OFFSET, CONTROL_MESSAGE_BYTES)
          .putInt(slot + SLOT_CONTROL_OFFSET + Long.BYTES, Syscalls.IPPROTO_IP)
          .putInt(slot + SLOT_CONTROL_OFFSET + Long.BYTES + Integer.BYTES, Syscalls.IP_PKTINFO);
    }
  }

  /** A {@code sourceAddress} of 0 lets the kernel choose. */
  void setDatagram(int index, int sourceAddress, Server server, byte[] payload) {
    int slot = getSlotOffset(index);
    bigEndianMemory
        .putShort(slot + SLOT_PORT_OFFSET, (short) server.port())
        .putInt(slot + SLOT_REMOTE_OFFSET, server.ipAddress())
        .putInt(slot + SLOT_SOURCE_OFFSET, sourceAddress);
    memory
        .putLong(slot + SLOT_LENGTH_OFFSET, payload.length)
        .put(slot + SLOT_PAYLOAD_OFFSET, payload);
  }

  /** Sends the first {@code count} datagrams. One that the kernel refuses is lost. */
  void sendDatagrams(int descriptor, int count) {
    for (int index = 0; index < count; ) {
      long firstHeader = address + (long) index * HEADER_BYTES;
      index += Math.max(1, Syscalls.sendmmsg(descriptor, firstHeader, count - index, 0));
    }
  }

  /** Returns the number of datagrams, or -1 if there is none. */
  int receiveDatagrams(int descriptor) {
    return Syscalls.recvmmsg(descriptor, address, CAPACITY, 0, 0);
  }

  int getRemoteAddress(int index) {
    return bigEndianMemory.getInt(getSlotOffset(index) + SLOT_REMOTE_OFFSET);
  }

  int getRemotePort(int index) {
    return bigEndianMemory.getChar(getSlotOffset(index) + SLOT_PORT_OFFSET);
  }

  int getLocalAddress(int index) {
    return bigEndianMemory.getInt(getSlotOffset(index) + SLOT_DESTINATION_OFFSET);
  }

  byte[] copyPayload(int index) {
    byte[] payload = new byte[memory.getInt(index * HEADER_BYTES + RECEIVED_LENGTH_OFFSET)];
    memory.get(getSlotOffset(index) + SLOT_PAYLOAD_OFFSET, payload);
    return payload;
  }

  private static int getSlotOffset(int index) {
    return CAPACITY * HEADER_BYTES + index * SLOT_BYTES;
  }
}
