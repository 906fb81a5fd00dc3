# Reads one image for package diskreader, whose comment gives the protocol.
import concurrent.futures, json, os, struct, sys, threading
import rados, rbd

orders, answers, answering = sys.stdin.buffer, sys.stdout.buffer, threading.Lock()
it = json.loads(orders.readline())
cluster = rados.Rados(rados_id=it["user"] or None, conffile=it["config"] if os.access(it["config"], os.R_OK) else None, conf=it["options"])
cluster.connect()
image = rbd.Image(cluster.open_ioctx(it["pool"]), it["name"], snapshot=it["snapshot"] or None, read_only=True)
size = image.size()


def fetch(offset, length):
    if offset == -1:
        return struct.pack(">Q", size)
    return image.read(offset, min(length, size - offset)) if offset < size else b""


def read(serial, offset, length):
    try:
        data, failed = fetch(offset, length), False
    except Exception:
        data, failed = b"", True
    with answering:
        answers.write(struct.pack(">QI?", serial, len(data), failed))
        answers.write(data)
        answers.flush()


readers = concurrent.futures.ThreadPoolExecutor(32)
while order := orders.read(20):
    readers.submit(read, *struct.unpack(">QqI", order))
os._exit(0)
