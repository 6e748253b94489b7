# A starved node and a zone's rebuild on separate machines

## Question

On one machine, a [starved node](starved-nodes.md) shares its disk, its kernel and the loopback interface with its peers and the generator.
Does it also shed its partitions within 30 s on separate machines, beside a lost zone (J10)? And does that zone's rebuild keep timers within 5 s (J29)?
