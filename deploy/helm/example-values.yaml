zones:
  - {name: eu-west-1a, firstId: 101, nodes: 1}
  - {name: eu-west-1b, firstId: 201, nodes: 1}
  - {name: eu-west-1c, firstId: 301, nodes: 1}
