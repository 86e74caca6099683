"""A proxy for a command's seed, which shows a script each answer before the command gets it."""
import contextlib
import socket
import threading


def tap(host, passes):
    """Returns its address. If passes(bytes) is false, those bytes are lost with their connection."""
    server = socket.create_server(("127.0.0.1", 0))

    def pump(source, target, test):
        with contextlib.suppress(OSError):
            while (data := source.recv(65536)) and test(data):
                target.sendall(data)
        for it in source, target:
            with contextlib.suppress(OSError):
                it.shutdown(socket.SHUT_RDWR)

    def accept():
        while True:
            client, node = server.accept()[0], socket.create_connection((f"10.0.0.{host}", 7400))
            for ends in (client, node, bool), (node, client, passes):
                threading.Thread(target=pump, args=ends, daemon=True).start()

    threading.Thread(target=accept, daemon=True).start()
    return f"127.0.0.1:{server.getsockname()[1]}"
