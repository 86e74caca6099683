The loser of [the cost of a message](../../cost-of-a-message.md): a split key's sends gathered into one packet, through one relay. It applies to commit b00f64c. The wait is the system property `spacing`, in milliseconds.
