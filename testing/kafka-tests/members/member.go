// A member on Sarama: SERVERS TOPIC GROUP FILE.
package main

import (
	"context"
	"fmt"
	"log"
	"os"
	"strings"
	"time"

	"github.com/Shopify/sarama"
)

type member struct{ out *os.File }

func (member) Setup(sarama.ConsumerGroupSession) error   { return nil }
func (member) Cleanup(sarama.ConsumerGroupSession) error { return nil }

func (m member) ConsumeClaim(session sarama.ConsumerGroupSession, claim sarama.ConsumerGroupClaim) error {
	for record := range claim.Messages() {
		headers := map[string][]byte{}
		for _, header := range record.Headers {
			headers[string(header.Key)] = header.Value
		}
		_, err := fmt.Fprintf(m.out, "%d %d %s %s %s %s\n", record.Partition, record.Offset,
			record.Key, headers["braid-sub-key"], record.Value, headers["braid-id"])
		if err != nil {
			return err
		}
		session.MarkMessage(record, "")
	}
	return nil
}

func main() {
	out, err := os.OpenFile(os.Args[4], os.O_WRONLY|os.O_APPEND, 0)
	if err != nil {
		log.Fatal(err)
	}
	config := sarama.NewConfig()
	config.Version = sarama.V2_1_0_0
	config.Consumer.Offsets.Initial = sarama.OffsetOldest
	config.Consumer.Group.Session.Timeout = 6 * time.Second
	config.Consumer.Group.Heartbeat.Interval = 500 * time.Millisecond
	config.Consumer.Group.Rebalance.Timeout = 8 * time.Second
	config.Net.ReadTimeout = 10 * time.Second
	for {
		log.Print(consume(config, member{out}))
		time.Sleep(time.Second)
	}
}

func consume(config *sarama.Config, handler member) error {
	group, err := sarama.NewConsumerGroup(strings.Split(os.Args[1], ","), os.Args[3], config)
	if err != nil {
		return err
	}
	defer group.Close()
	for err == nil {
		err = group.Consume(context.Background(), []string{os.Args[2]}, handler)
	}
	return err
}
