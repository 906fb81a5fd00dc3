// Package agentv1 is the protocol between the controller and an agent,
// generated from agent.proto.
package agentv1
