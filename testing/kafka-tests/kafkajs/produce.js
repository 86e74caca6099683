// node produce.js BROKERS TOPIC [CA_FILE TOKEN]
// Sends each line of standard input, KEY:VALUE, and exits with 0 once all are acknowledged.
// Sends overlap, which is when an idempotent kafkajs reuses sequence numbers after an error.
const fs = require('node:fs')
const readline = require('node:readline')
const { CompressionTypes, Kafka, logLevel } = require('kafkajs')

const [brokers, topic, ca, token] = process.argv.slice(2)
const CONCURRENT_SENDS = 3

async function main() {
  const kafka = new Kafka({
    brokers: brokers.split(','),
    logLevel: logLevel.NOTHING,
    requestTimeout: 5000,
    enforceRequestTimeout: true,
    ssl: ca && { ca: fs.readFileSync(ca) },
    sasl: token && { mechanism: 'plain', username: 'any', password: token },
  })
  const producer = kafka.producer({ idempotent: true, retry: { retries: 100, maxRetryTime: 500 } })
  await producer.connect()

  const queue = []
  let ended = false
  readline
    .createInterface({ input: process.stdin })
    .on('line', line => {
      const [key, ...value] = line.split(':')
      queue.push({ key, value: value.join(':'), headers: { 'braid-sub-key': 'order' } })
    })
    .on('close', () => (ended = true))

  const sendAll = async () => {
    while (!ended || queue.length > 0) {
      const messages = queue.splice(0, 500)
      if (messages.length > 0) {
        await producer.send({ topic, messages, compression: CompressionTypes.GZIP })
      } else {
        await new Promise(resolve => setTimeout(resolve, 1))
      }
    }
  }
  await Promise.all(Array.from({ length: CONCURRENT_SENDS }, sendAll))
  process.exit(0)
}

main()
