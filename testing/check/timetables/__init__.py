"""The timetables. Each takes a Sandbox, and runs under its load."""
ALL = {}


def timetable(**cluster):
    def register(faults):
        ALL[faults.__name__] = faults, cluster
        return faults
    return register


from timetables import storage, network, clients, nodes, export, peers, grpc, kafka, archive, mirror, brief, operated, copying, announced, answers  # Each registers its own.
