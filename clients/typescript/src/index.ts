export { BraidError, Cluster, type Message } from "./cluster.js";
export { Producer, SendError, type ProducerOptions, type Receipt } from "./producer.js";
export { Worker, type Delivery, type Handler, type WorkerOptions } from "./worker.js";
