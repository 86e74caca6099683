export { Cluster, type ClusterOptions } from "./cluster.js";
export { NamedProducer, Producer, type ProducerOptions } from "./producer.js";
export * from "./types.js";
export { type ForwardingHandler, type Handler, Worker, type WorkerOptions } from "./worker.js";
